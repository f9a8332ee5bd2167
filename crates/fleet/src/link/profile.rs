//! The kinds of link that Harrowgate's nodes meet over.

use std::str::FromStr;
use std::time::Duration;

/// How a link behaves. Rate and loss apply each way, and the queue holds one round trip.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Profile {
    /// What the command line calls it.
    pub name: &'static str,
    /// The rate in bits of UDP payload a second, or `None` for no limit.
    pub bits_per_second: Option<u64>,
    /// The round trip of an idle link.
    pub round_trip: Duration,
    /// The share of packets that are lost, from 0 to 1.
    pub loss: f64,
    /// Whether the link goes down for 1-2 s after every 2-5 s.
    pub flaps: bool,
}

impl Profile {
    /// No limit, delay or loss: a link that is only there to be cut, or to count.
    pub const PERFECT: Self = Self {
        name: "perfect",
        bits_per_second: None,
        round_trip: Duration::ZERO,
        loss: 0.0,
        flaps: false,
    };
    /// A mobile link by the track.
    pub const POOR: Self = Self::new("poor", 5, 200, 0.01);
    /// The same in a cutting.
    pub const AWFUL: Self = Self::new("awful", 1, 600, 0.03);
    /// `poor`, from a moving van.
    pub const FLAPPING: Self = Self {
        name: "flapping",
        flaps: true,
        ..Self::POOR
    };
    /// A depot's wireless network.
    pub const YARD: Self = Self::new("yard", 50, 20, 0.001);
    /// Between depots.
    pub const BACKBONE: Self = Self::new("backbone", 200, 20, 0.0);

    const ALL: [Self; 6] = [
        Self::PERFECT,
        Self::POOR,
        Self::AWFUL,
        Self::FLAPPING,
        Self::YARD,
        Self::BACKBONE,
    ];

    const fn new(name: &'static str, megabits: u64, round_trip_ms: u64, loss: f64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        Self {
            name,
            bits_per_second: Some(megabits * 1_000_000),
            round_trip,
            loss,
            flaps: false,
        }
    }

    /// How long `bytes` occupy the link. For the busier direction of a transfer, this is its *link floor*.
    pub fn time_to_send(&self, bytes: u64) -> Duration {
        self.bits_per_second.map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64(bytes as f64 * 8.0 / rate as f64)
        })
    }
}

impl FromStr for Profile {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL
            .into_iter()
            .find(|profile| profile.name == name)
            .ok_or_else(|| {
                format!(
                    "no link profile is called \"{name}\"; use one of {}",
                    Self::ALL.map(|known| known.name).join(", ")
                )
            })
    }
}
