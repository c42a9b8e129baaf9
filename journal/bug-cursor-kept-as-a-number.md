# A cursor that had been kept as a number repeated events

**Who found it.** A tester, on real processes.

**How it showed.** In a cluster of two parts, the cursor `17.40` came back from a numeric column as 17.4. The Python library took it, and gave the second part's events from 5 on again, with no error.

**Cause.** Python and TypeScript turned any cursor into a text, and split that at its dots.

**Fix.** In a divided cluster both refuse a cursor that is neither 0 nor a text. Java and the command take only texts already.

**What is left.** A caller that turns the number back into a text passes on a cursor that the feed could have given out. Only a new form of cursor could expose that, and readers have stored the old form.

**Test.** The tests of a divided feed's cursors in `test_retries.py` and `retries.test.ts`. The former also has what is left, as an expected failure.
