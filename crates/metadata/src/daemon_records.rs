//! The gateways and controllers that have registered at some time, and that no operator has removed.

use mirrorvol_core::{format::Gated, id::Name};
use serde::{Deserialize, Serialize};

use crate::Entry;

/// A stored type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DaemonRecord {
    pub name: Name,
    /// Present for a gateway that has run in format 7. An absent one of an earlier release may still
    /// serve a snapshot's attachment, and holds no lease for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_snapshot_leases: Option<Gated<bool, 7>>,
}

macro_rules! define_records {
    ($($record:ident => $table:literal,)*) => {$(
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $record(pub Gated<DaemonRecord>);

        impl Entry for $record {
            const TABLE: &str = $table;

            fn get_name(&self) -> &Name {
                &self.0.name
            }
        }
    )*};
}

define_records! {
    GatewayRecord => "gateways",
    ControllerRecord => "controllers",
}

#[cfg(test)]
mod tests {
    use mirrorvol_fixtures::{Encoding, check_fixtures};

    use super::*;

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        check_fixtures::<Gated<DaemonRecord>>("etcd-daemon", Encoding::Named);
    }
}
