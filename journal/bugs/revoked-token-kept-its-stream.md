# A revoked token kept its stream of events

**Found** by two independent tests, of the operator's tools and of the distributed core. A stream delivered events 70 s after its token was revoked.

**Cause.** A token was checked once, when its request came in, and a stream lasts an hour. A request that waits for events had the same fault for a minute.

**Fix.** `Access.admitted` repeats the check for as long as any handler runs for a named token, so no route has to think of it.
A request that has no answer yet gets the refusal, and one that has is cut off. That includes a server which has lost its majority.

**Test.** `test_what_a_token_has_open_ends_once_it_would_be_refused` in `tests/api/test_tokens.py`. **Cost:** one task for each request with a named token.
