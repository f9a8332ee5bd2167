# UPGRADE-30: a function that a fork had kept vanished when it was replaced

**Found by** the cases of saved fleets, once DDL was refused for changing what stored SQL means.

**How it showed.** Under 0.1.0 or 0.2.0 one depot dropped a function while another used it in a default, so it stayed. The changelog's step of making all functions anew then failed with `0A000`. On 0.7.0 that step succeeds, and every insert that needs the default fails.

**Cause.** A drop of format 4 has no record, and was known by the lack of the cell that a replacement then writes.

**Fix.** A function that has been replaced stays, unless a new one has taken its name. That also brings back one that has vanished.

**Tests.** `--case folders_of_0_2_0`.
