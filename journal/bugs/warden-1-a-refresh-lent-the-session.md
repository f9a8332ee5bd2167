# WARDEN-1: a refresh lent the session to the view's owner

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A superuser refreshed an ordinary login's materialized view. Its function wrote to a table with a deferred trigger, which then ran as the superuser and copied a table. A `search_path` that it set stayed in the session. PostgreSQL refuses the first and takes the second back.

**Cause.** Only the query ran as the owner, and nothing limited what it left behind.

**Fix.** Another role's view is refreshed confined (`Runner::confined_to`): deferring a trigger, changing a setting, a temporary object, a held cursor and a prepared statement all fail.

**Tests.** `refresh_lends_the_views_owner_nothing_of_the_session`.
