# The test of incomplete bodies failed now and then

**Found by** a developer's run on busy cores. It then failed 2 of 240 runs with eight copies on three cores.

**How it showed.** `incomplete_bodies_refuse_no_provider` got `overloaded` for the provider's submission.

**Cause.** The test, not the product. Memory is taken from the client that holds the most. The submission needs about 46 KB, and a stranger holds more than that only once the server has read its whole body.
The test waited for the first displacement, which can happen while every body is still partly unread.

**Fix.** It waits until no input is queued in the sockets. Its load, limits and assertions are unchanged. It then passed 720 of 720 runs with twelve copies on four cores.

**Cost.** None.
