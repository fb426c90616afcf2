# A flow with several ports was traced for the first only

**Found by** an independent, model-run test of the clients: `:443, 5432` gave `no_loss` while 5432 was denied.

**Cause.** The parser took what matched one of its patterns, and never looked at the rest. One more pattern refused `:80,443`, but only without the space.

**Fix.** `describeUnusedValues` goes over every number, address and service name of the line after the flow is known. One that the flow does not use gives a refusal if it is listed beside a used one, and
otherwise a notice. Only recognized formats, times, quantities and the values of other keys are exempt.

**Wrong turns.** The first version took the digits of `[1::]` and the `64` of `[...]/64` for ports, and JSON's `null` for a service. Fuzzing and the existing forms showed that.

**Cost.** Free text around a flow, such as a ticket number after it, now gives a notice.

**Tests.** `TestAnotherValueGivesARefusalOrANotice`, the property `TestEveryPortAndAddressMatters`, and the reproducer.
