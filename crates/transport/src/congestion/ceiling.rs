//! The window that TCP would have after an overflow: CUBIC's (RFC 9438).

use s2n_quic::provider::congestion_controller::Timestamp;

use super::PACKET;

/// CUBIC's `beta`.
pub const DECREASE: f64 = 0.7;
/// CUBIC's `C`, in bytes a second cubed.
const CURVATURE: f64 = 0.4 * PACKET;
/// CUBIC's `alpha`: the bytes a round by which it grows at least, to keep up with Reno.
const RENO_GROWTH: f64 = 3.0 * (1.0 - DECREASE) / (1.0 + DECREASE) * PACKET;

/// A limit on the window. It rises for ever, so it soon stops mattering if no queue overflows again.
#[derive(Clone, Copy, Debug)]
pub struct Ceiling {
    overflowed_at: Timestamp,
    /// The window that overflowed.
    peak: f64,
    /// The seconds until the curve is back there.
    recovery_time: f64,
    reno_window: f64,
}

impl Ceiling {
    /// After a window of `peak` bytes has overflowed, starts again from `window`.
    pub fn new(peak: f64, window: f64, now: Timestamp) -> Self {
        Self {
            overflowed_at: now,
            peak,
            recovery_time: ((peak - window) / CURVATURE).cbrt(),
            reno_window: window,
        }
    }

    /// Takes in an acknowledgement, and returns the limit in bytes.
    pub fn on_ack(&mut self, bytes: usize, now: Timestamp) -> f64 {
        self.reno_window += RENO_GROWTH * bytes as f64 / self.reno_window;
        let elapsed = now.saturating_duration_since(self.overflowed_at);
        let beyond_peak = elapsed.as_secs_f64() - self.recovery_time;
        (self.peak + CURVATURE * beyond_peak.powi(3)).max(self.reno_window)
    }
}
