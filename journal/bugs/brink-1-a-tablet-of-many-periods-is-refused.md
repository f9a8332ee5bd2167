# BRINK-1: with ageing, a depot refuses an honest tablet for good

**Found by** an independent model-run test of the limits.

**How it showed.** A tablet updated a row in each of 104 periods after every start. From the 63rd its depot took none of its work.

**Cause.** Each period's head named all the others, and the allowance counted no periods.

**Fix.** Each period adds 1 MB to the allowance, which frees the tablets that are refused today once their depot is upgraded. The region is its periods' hub. [What periods cost](../period-costs.md) has both.

**Tests.** `--case BRINK-1`.
