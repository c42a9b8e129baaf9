# The Java library kept a token that was forbidden

**Who found it.** A tester, on release 1.0.

**How it showed.** A token's file was replaced by one with more rights, and the client went on saying `forbidden`.

**Cause.** A stream shows its token once, when it opens. Only `unauthenticated` ends a stream, so nothing made the client read the file again.

**Fix.** After `forbidden`, `GrpcConnector` asks for the token. If it has changed, the call is retried on a new stream.
Doing that every time would let one forbidden call break every stream, again and again, if the supplier signs a new token whenever it is asked. So the streams are replaced at most once in 10 s.

**Cost.** The other calls on that stream are retried.

**Test.** `AccessBugsIT.theJavaLibraryTakesANewTokenAfterForbidden`, and the scenes of tokens in `clients/scenes.txt`.
