//! Lets an urgent transaction's large values have a slow link to themselves.
//!
//! What QUIC has been given cannot be taken back. So it is given only a moment's worth of rows or slices, and no rows while such a value is due.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use siding_transport::{FrameWriter, Line};
use tokio::sync::watch;

/// What QUIC may have of a lane that it has not sent. The fastest links take milliseconds for that.
const MOST_UNSENT_BYTES: u64 = 512 << 10;
/// The same on a slow link, as a time and at the least.
const MOMENT: Duration = Duration::from_millis(125);
const LEAST_UNSENT_BYTES: u64 = 4 << 10;
/// A link is slow if it carries fewer bytes a second than this. Until it has carried as many, only its round trip tells.
const SLOW_RATE: u64 = 128 << 10;
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);

/// Whether one connection's rows have to wait.
#[derive(Default)]
pub(crate) struct Precedence(watch::Sender<bool>);

impl Precedence {
    pub fn hold_rows(&self, holds: bool) {
        (self.0).send_if_modified(|held| std::mem::replace(held, holds) != holds);
    }

    pub async fn write_rows(
        &self,
        line: &Line,
        lane: &mut FrameWriter,
        mut frame: Bytes,
    ) -> io::Result<()> {
        // A live commit is not worth holding.
        if frame.len() as u64 <= LEAST_UNSENT_BYTES {
            return lane.write(frame).await;
        }
        lane.write_length(frame.len()).await?;
        while !frame.is_empty() {
            let room = until_room(line, lane).await;
            _ = self.0.subscribe().wait_for(|is_held| !is_held).await;
            lane.write_part(frame.split_to(frame.len().min(room)))
                .await?;
        }
        Ok(())
    }
}

/// Waits until QUIC has sent nearly all of `lane`, and tells how much to give it next.
pub(crate) async fn until_room(line: &Line, lane: &FrameWriter) -> usize {
    let reading = line.reading();
    let is_slow = reading.rate < SLOW_RATE
        && (reading.unqueued_trip >= SLOW_ROUND_TRIP || reading.bytes_sent > SLOW_RATE);
    let mut room = MOST_UNSENT_BYTES;
    if is_slow {
        let in_a_moment = reading.rate as f64 * MOMENT.as_secs_f64();
        room = (in_a_moment as u64).clamp(LEAST_UNSENT_BYTES, room);
    }
    lane.until_unsent(room).await;
    room as usize
}
