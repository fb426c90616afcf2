# A collector never loaded the switch directory

- **Found by** an independent, model-run test of the limits.
- **Showed** after a restart behind 20 Mbit/s with 40,600 switches, and with 406,000 on any network: it changed its controller without end, and its traces got no verdict.
- **Cause.** The directory was one message, and a collector leaves a controller from which no whole message arrives for 600 ms.
- **Fix.** The directory goes in parts of 256 switches, and an empty part goes every 250 ms while it is built. The collector answers each part like a tick, and uses the directory once it is whole. Its assignments follow that.
- **Test.** `limits/collector-never-loads-directory`.
- **Cost.** A collector of 0.4.0 still gets one message.
