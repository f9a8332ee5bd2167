//! The kinds of link that Harrowgate's nodes meet over.

use std::str::FromStr;
use std::time::Duration;

/// A shrunk link still has room for this many bytes, or its queue would be shorter than a packet.
const LEAST_QUEUE_BYTES: u64 = 12_000;

/// How a link behaves. Rate, loss and the queue apply each way.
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
    /// How long a packet may wait in the queue, or `None` for one round trip.
    pub queue: Option<Duration>,
    /// When the link goes down by itself.
    pub outages: Outages,
}

/// When a link goes down by itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outages {
    /// It stays up.
    Never,
    /// For 1-2 s after every 2-5 s.
    Brief,
    /// At fixed times. After each outage the dialler's packets come from a new address.
    Regular {
        /// How long the link is up.
        up: Duration,
        /// How long it is then down.
        down: Duration,
    },
}

impl Profile {
    /// No limit, delay or loss: a link that is only there to be cut, or to count.
    pub const PERFECT: Self = Self {
        name: "perfect",
        bits_per_second: None,
        round_trip: Duration::ZERO,
        loss: 0.0,
        queue: None,
        outages: Outages::Never,
    };
    /// A mobile link by the track.
    pub const POOR: Self = Self::new("poor", 5, 200, 0.01);
    /// The same in a cutting.
    pub const AWFUL: Self = Self::new("awful", 1, 600, 0.03);
    /// `poor`, from a moving van.
    pub const FLAPPING: Self = Self {
        name: "flapping",
        outages: Outages::Brief,
        ..Self::POOR
    };
    /// The edge of a mobile network's coverage.
    pub const PATCHY: Self = Self {
        bits_per_second: Some(250_000),
        outages: Outages::Regular {
            up: Duration::from_secs(15),
            down: Duration::from_secs(10),
        },
        ..Self::new("patchy", 0, 400, 0.02)
    };
    /// The same, with longer windows and gaps.
    pub const WINDOWS: Self = Self {
        name: "windows",
        outages: Outages::Regular {
            up: Duration::from_secs(30),
            down: Duration::from_secs(20),
        },
        ..Self::PATCHY
    };
    /// An overloaded cell, or a satellite phone.
    pub const DIRE: Self = Self {
        bits_per_second: Some(16_000),
        queue: Some(Duration::from_secs(10)),
        ..Self::new("dire", 0, 4000, 0.05)
    };
    /// A depot's wireless network.
    pub const YARD: Self = Self::new("yard", 50, 20, 0.001);
    /// The same, where it is one access point for a whole group.
    pub const SHARED_YARD: Self = Self::new("shared-yard", 100, 20, 0.001);
    /// A crew's own wireless network.
    pub const HOTSPOT: Self = Self {
        queue: Some(Duration::from_millis(20)),
        ..Self::new("hotspot", 200, 4, 0.001)
    };
    /// Between depots.
    pub const BACKBONE: Self = Self::new("backbone", 200, 20, 0.0);

    const ALL: [Self; 11] = [
        Self::PERFECT,
        Self::POOR,
        Self::AWFUL,
        Self::FLAPPING,
        Self::PATCHY,
        Self::WINDOWS,
        Self::DIRE,
        Self::YARD,
        Self::SHARED_YARD,
        Self::HOTSPOT,
        Self::BACKBONE,
    ];

    const fn new(name: &'static str, megabits: u64, round_trip_ms: u64, loss: f64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        Self {
            name,
            bits_per_second: Some(megabits * 1_000_000),
            round_trip,
            loss,
            queue: None,
            outages: Outages::Never,
        }
    }

    /// The same link with this share of its rate.
    pub fn shrunk(mut self, share: f64) -> Self {
        let shrink = |rate| ((rate as f64 * share) as u64).max(1);
        self.bits_per_second = self.bits_per_second.map(shrink);
        self.queue = Some(self.time_to_send(LEAST_QUEUE_BYTES).max(self.round_trip));
        self
    }

    /// For how much of the first `elapsed` after healing a link with regular outages was up.
    pub fn time_up(&self, elapsed: Duration) -> Duration {
        let Outages::Regular { up, down } = self.outages else {
            return elapsed;
        };
        let cycles = elapsed.div_duration_f64(up + down) as u32;
        let rest = elapsed.saturating_sub(cycles * (up + down));
        cycles * up + rest.min(up)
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
