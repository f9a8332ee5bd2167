# STRICT-5: a peer that lagged 16,384 strict commits was cut off while the writer was busy

**How it showed.** A peer outside the quorum showed nothing new for minutes.

**Cause.** At its limit of copies it ended the connection, and each new one adopted those copies and ended again before the sync that would free them.

**Fix.** At the limit the peer answers `NoRoom` to new transactions, and ignores confirmations of those that it has no copy of. The same holds once
committed copies take half of its limits on bytes and conditions.

**Tests.** The case `strict_peer_that_lags_is_cut_off`.

**Cost.** None. If such a peer is needed for a commit, the refusal first said only that its disk is full or failing. It now names both reasons, since `NoRoom` stands for either. That wording has no test.
