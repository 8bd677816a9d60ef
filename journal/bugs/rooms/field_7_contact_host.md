# FIELD-7: the ACK and the BYE went to a load balancer that had left the path

Found by a model tester.

**Cause.** Requests always went to the IP address of the first message, because a Contact may be private or name a third party.

**Fix.** They go to the first route or the Contact if that address is in the scope of the peer: both are public, or both in one private block. The same holds for a call that arrives through such a balancer, if a Via has that address, and for a new Contact in the 2xx to a re-INVITE. An ACK to another host has no digest. `sip_dial_destinations` was rejected as the condition: an operator lists the balancer, and rarely its gateways.

**Test.** `SipDialogTest` and `OutgoingInviteTest.GivesNoDigestToAContactOnAnotherHost`. All failed without the fix.

**Cost.** A callee behind a NAT whose two sides are in the same private block now needs a correct Contact, or a proxy. A gateway that challenges a BYE must be in `sip_trunk_addresses`.
