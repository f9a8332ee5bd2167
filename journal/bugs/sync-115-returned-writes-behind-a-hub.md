# SYNC-115: `reached_depot()` stayed false after a tablet behind a regional depot was given a region back

**How it showed.** A tablet was moved to another region and back. It then counted one commit on no depot, with every link up, until it was restarted or wrote there again.

**Cause.** Its own earlier writes came back with the region, and those count as a commit until a depot is seen to have them. The depot had answered the tablet's enquiry before that, and its heads had not moved since.

**Fix.** The enquiry is made anew whenever writes of the node's own come back (`renew_own_enquiry` in `net/src/fleet/delivery.rs`).

**Test.** The case `reached_depot_is_false_once_a_region_is_given_back_behind_a_hub`. It cost nothing.
