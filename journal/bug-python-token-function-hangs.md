# A token function that hung held Python's calls past their timeout

**Who found it.** A tester, by reading.

**How it showed.** In the test, a call with a timeout of 2 s waited for a function that took 20 s, and was then sent.

**Cause.** The refused call ran the function itself, under a lock for which every other refused call waited.

**Fix.** The function runs on a thread of its own. As in TypeScript, a call waits until its deadline and then returns the refusal, and the next refused call asks again.

**Cost.** The function sees its caller's context variables, but not its thread-local ones. One that never returns keeps a thread for each timeout. The constructor still waits for the first token.

**Test.** `test_a_tokens_source_that_hangs_holds_no_call_past_its_time`.
