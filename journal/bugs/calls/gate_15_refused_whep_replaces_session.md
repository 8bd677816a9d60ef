# GATE-15: a WHEP request that got 400 ended the session of its identity

Found by a model tester. The offer had only VP9.

**Cause.** The codecs were compared after the commit.

**Fix.** The edge first asks the controller for the call's sources, if the player can receive no transcode.

**Cost.** One request, for players without H.264 and VP8.

**Test.** `ServerApiTest.RefusesAWhepOfferThatCanPlayNoneOfTheVideo`.
