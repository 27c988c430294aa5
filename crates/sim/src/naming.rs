//! Node `0` is named `a`, node `1` is named `b`, and so on.

use mirrorvol_core::id::Name;

pub type NodeIndex = usize;
/// Identifies a gateway or a controller.
pub type HostIndex = usize;
pub type VolumeIndex = usize;

pub fn create_name(text: String) -> Name {
    text.try_into().expect("the simulator's names are valid")
}

pub fn get_host_name(host: HostIndex) -> Name {
    create_name(format!("host{host}"))
}

pub fn get_node_name(node: NodeIndex) -> Name {
    create_name(char::from(b'a' + node as u8).into())
}

pub fn get_node_index(name: &Name) -> NodeIndex {
    usize::from(name.as_str().as_bytes()[0] - b'a')
}
