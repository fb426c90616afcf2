# A large update failed at followers

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** for an update of 200 KB beside 150 small ones a second: 19 of 30 calls were `unavailable`.
- **Cause.** A follower wrote an update above 128 KiB itself, and the leader's writer always changed the head first.
- **Fix.** Every update goes to the leader's writer; a large one goes alone.
- **Test.** `history/large-update-starved-at-follower`.
