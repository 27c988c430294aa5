//! The messages that refused NBD clients show, each with the operator's next step.

use std::fmt::Display;

use mirrorvol_core::{
    attachment::{self, ClientIdentity},
    id::Name,
};
use mirrorvol_nbd::Refusal;
use mirrorvol_owner::describe_availability;

pub fn describe_refusal(name: &Name, reason: impl Display) -> Refusal {
    Refusal::Denied(format!("cannot open volume {name}: {reason}"))
}

pub fn describe_missing_volume(name: &Name) -> Refusal {
    Refusal::NotFound(format!("volume {name} does not exist; see `mirrorvol volume list`"))
}

pub fn explain_refusal(
    name: &Name,
    gateway: &Name,
    client: &ClientIdentity,
    refusal: &attachment::Refusal,
) -> Refusal {
    use attachment::Refusal::*;
    let takeover = format!("run `mirrorvol volume takeover {name} --gateway {gateway}`");
    let status = format!("see `mirrorvol volume status {name}`");
    let reason = match refusal {
        MissingVolume => return describe_missing_volume(name),
        Unavailable(availability) => format!("{}; {status}", describe_availability(availability)),
        Fenced if matches!(client, ClientIdentity::Network { .. }) => format!(
            "{refusal}; start a new client on the export {name}/CLIENT with an unused client name, \
             or see `mirrorvol volume unfence {name}`"
        ),
        Fenced => format!("{refusal}; restart it, or see `mirrorvol volume unfence {name}`"),
        InUse(_) => format!("{refusal}; detach its clients, or {takeover}"),
        ClientNameInUse(_) => format!("{refusal}; a migration's destination needs its own name"),
        TooManyInactiveClients => {
            format!("{refusal}; stop them, and run `mirrorvol volume unfence {name}`")
        }
        EarlierConnection => format!("{refusal}; try again after the gateway's tcp_timeout"),
        Reserved(_) => format!("{refusal}; connect there, or {takeover}"),
        Detached | Importing | TooManyAttachments | WriterOfOtherGateway(_) => {
            format!("{refusal}; {status}")
        }
        _ => refusal.to_string(),
    };
    describe_refusal(name, reason)
}
