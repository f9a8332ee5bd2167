//! How much a go-between carries for one peer, in all of its tunnels and in both directions.
//!
//! Nothing at the go-between paces a tunnel's packets, so altered software could fill the links between depots with
//! them. Packets beyond a rate are dropped, which an honest sender takes for a slower path. A day has a limit too.

use std::time::Instant;

use crate::greeting::Closure;

/// 100 Mbit/s.
const BYTES_PER_SECOND: f64 = 12.5e6;
const BURST_BYTES: f64 = 4e6;
/// Each tunnel costs its holder a handshake and an endpoint. A burst has room for as many as one peer may have.
const OPENING_BYTES: usize = 128 << 10;
const DAY_SECONDS: f64 = 86_400.0;

#[derive(Default)]
pub(super) struct Allowance {
    daily_bytes: f64,
    /// What has been carried and not yet made up for, against the rate and against the day's limit.
    recent_bytes: f64,
    days_bytes: f64,
    counted_at: Option<Instant>,
}

impl Allowance {
    pub fn set_daily_bytes(&mut self, bytes: f64) {
        self.daily_bytes = bytes;
    }

    /// Tells whether a packet of this size may pass. It fails once the day's bytes are used up.
    pub fn pay_for(&mut self, bytes: usize, now: Instant) -> Result<bool, Closure> {
        let since = self.counted_at.replace(now).unwrap_or(now);
        let seconds = now.saturating_duration_since(since).as_secs_f64();
        self.recent_bytes = (self.recent_bytes - seconds * BYTES_PER_SECOND).max(0.0);
        self.days_bytes = (self.days_bytes - seconds * self.daily_bytes / DAY_SECONDS).max(0.0);
        let bytes = bytes as f64;
        if self.days_bytes + bytes > self.daily_bytes {
            return Err(Closure::OverQuota);
        }
        let may_pass = self.recent_bytes + bytes <= BURST_BYTES;
        if may_pass {
            self.recent_bytes += bytes;
            self.days_bytes += bytes;
        }
        Ok(may_pass)
    }

    pub fn pay_for_opening(&mut self, now: Instant) -> Result<(), Closure> {
        if self.pay_for(OPENING_BYTES, now)? {
            Ok(())
        } else {
            Err(Closure::TooMany)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_flood_passes_at_the_rate_until_the_day_is_used_up() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        allowance.set_daily_bytes(30e6);
        // 100 MB a second.
        let mut offer = |count: u64| {
            let now = start + Duration::from_micros(10 * count);
            allowance.pay_for(1000, now)
        };
        let passed = (0..100_000).filter(|it| offer(*it) == Ok(true)).count();
        assert!((16_400..=16_500).contains(&passed), "{passed}");
        let first_refusal = (100_000..300_000).find_map(|it| offer(it).err());
        assert_eq!(first_refusal, Some(Closure::OverQuota));

        let an_hour_later = start + Duration::from_secs(3600);
        assert_eq!(allowance.pay_for_opening(an_hour_later), Ok(()));
        let openings = (0..).take_while(|_| allowance.pay_for_opening(an_hour_later).is_ok());
        assert_eq!(openings.count(), 8);
    }
}
