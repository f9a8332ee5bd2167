# CREW-12: a tablet stayed with a crawling depot while a fast one was idle

- **Found by:** an independent model-run test of crews with two depots.
- **How it showed:** One depot sent 50 kbit/s, and the other was 60 ms away on 10 Mbit/s. After 70 s the tablet had no row of a backlog of 1 MB.
- **Cause:** An offer that was put off could challenge no sooner than 20 round trips after the rival's last arrival. That was meant for a dead depot, but each arrival of a live one moved it on.
- **Fix:** That bound no longer delays the challenge of a rival that brings under half a chunk a second. A session that has lost two races makes no third for this reason, since it would not give way again.
- **Not chosen:** To apply the bound only to stalls. Two depots on one good radio would then race in every long download, which is what putting offers off had ended ([failover.md](../failover.md)).
- **Test:** `--case CREW-12`.
- **Cost:** Two depots behind one slow radio with a round trip of up to 300 ms race twice, as they did in 0.6.0.
- **Left:** A depot that is over 300 ms away races a crawling one only if that one's round trip is four times its own. An idle link's rate is unknown, and two such links are mostly one radio.
