# FLAKY-6: a lost ping was not repeated

**Found by** a run of the tests on a very busy machine.

**How it showed.** `a_tablet_behind_a_nat_that_rebinds_keeps_its_connection` made a second connection, ten seconds after its path had opened.

**Cause.** The load had stretched the outage to over ten seconds. A connection resumes with a ping, but s2n-quic sends none while an earlier one is unacknowledged. It leaves that to its own timer, which backs off throughout an outage. The depot's first ping and acknowledgement go to the tablet's old address, since the new one is not yet proved. So with little else to send, both sides were mute until that timer fired, or until the tablet gave the connection up after ten seconds. Any ping that a lossy link dropped did the same.

**Fix.** A QUIC datagram of one byte goes with each ping. It is always sent, and must be acknowledged. Holding the depot's ping back until the address is proved would have left the lossy link as it was.

**Tests.** `a_connection_with_little_to_send_outlives_a_long_outage_and_a_new_address`.

**Cost.** A few bytes in each handshake, and at most one small packet for each resumption.
