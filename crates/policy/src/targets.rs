//! The nodes that the target of a maintenance, a drain or a filter selects.
//!
//! `NAME` selects the node, the host and the rack of that name. `node.NAME`, `host.NAME` and
//! `rack.NAME` select only one of them.

use std::collections::BTreeSet;

use mirrorvol_core::id::Name;

use crate::view::{NodeView, View};

fn is_match(target: &Name, prefix: &str, name: &Name) -> bool {
    name == target || target.as_str().strip_prefix(prefix) == Some(name.as_str())
}

impl View {
    /// Returns whether `target` is the host or the rack of the node `name`, unless that is removed.
    pub fn is_group_member(&self, target: &Name, name: &Name, node: &NodeView) -> bool {
        let is_host =
            self.hosts.get(name).is_some_and(|host| is_match(target, "host.", &host.name));
        !node.is_removed && (is_host || is_match(target, "rack.", &node.rack))
    }

    pub fn find_target_nodes(&self, target: &Name) -> BTreeSet<Name> {
        let nodes = self.nodes.iter().filter(|&(name, node)| {
            is_match(target, "node.", name) || self.is_group_member(target, name, node)
        });
        nodes.map(|(name, _)| name.clone()).collect()
    }

    /// Returns a description of each node, host or rack that `target` names, if they span racks.
    /// Their joint stop may never be approved.
    pub fn explain_ambiguity(&self, target: &Name) -> Option<String> {
        let (mut kinds, mut racks) = (BTreeSet::new(), BTreeSet::new());
        for (name, node) in self.nodes.iter().filter(|(_, node)| !node.is_removed) {
            let host = self.hosts.get(name).map(|host| &host.name);
            let names = [(0, "node", Some(name)), (1, "host", host), (2, "rack", Some(&node.rack))];
            for (index, kind, _) in names.into_iter().filter(|entry| entry.2 == Some(target)) {
                kinds.insert((index, kind));
                racks.insert(&node.rack);
            }
        }
        (kinds.len() > 1 && racks.len() > 1).then(|| {
            let nouns = Vec::from_iter(kinds.iter().map(|(_, kind)| format!("a {kind}")));
            let targets = Vec::from_iter(kinds.iter().map(|(_, kind)| format!("{kind}.{target}")));
            format!(
                "{target} names {}, in different racks; use the target {}",
                nouns.join(" and "),
                targets.join(" or ")
            )
        })
    }

    /// Returns those of `earlier_requests` that may each stop another etcd member than `target` does.
    pub fn select_etcd_requests(
        &self,
        target: &Name,
        mut earlier_requests: Vec<Name>,
    ) -> Vec<Name> {
        let mut counted_machines = self.list_etcd_machines(target);
        if counted_machines.is_empty() {
            return Vec::new();
        }
        earlier_requests.retain(|request| {
            let machines = self.list_etcd_machines(request);
            let is_counted = machines.is_subset(&counted_machines);
            counted_machines.extend(machines);
            !is_counted
        });
        earlier_requests
    }

    /// Returns the machines of `target` that may run an etcd member.
    fn list_etcd_machines(&self, target: &Name) -> BTreeSet<Machine> {
        let mut machines = BTreeSet::new();
        for name in self.find_target_nodes(target) {
            let rack = &self.nodes[&name].rack;
            if is_match(target, "rack.", rack) {
                machines.insert(Machine::WithoutNode { rack: rack.clone() });
            }
            match self.hosts.get(&name) {
                Some(host) if !host.may_run_etcd => false,
                Some(host) => {
                    machines.insert(Machine::Host { rack: rack.clone(), name: host.name.clone() })
                }
                None => machines.insert(Machine::UnknownHost { node: name }),
            };
        }
        machines
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Machine {
    /// Cloned machines can have one host name, so the rack is part of the identity.
    Host {
        rack: Name,
        name: Name,
    },
    UnknownHost {
        node: Name,
    },
    /// Any rack may have a machine that runs only etcd.
    WithoutNode {
        rack: Name,
    },
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::join_names;

    use crate::{fixture::Fleet, view::HostView};

    /// `node-0-5` has registered no host.
    fn create_fleet() -> Fleet {
        let mut fleet = Fleet::new(3, 6);
        for (node, name, may_run_etcd) in [
            ("node-0-0", "m0", true),
            ("node-0-1", "m0", true),
            ("node-0-2", "m1", false),
            ("node-0-3", "m2", false),
            ("node-0-4", "m3", true),
        ] {
            let host = HostView { name: name.parse().unwrap(), may_run_etcd };
            fleet.view.hosts.insert(node.parse().unwrap(), host);
        }
        fleet
    }

    #[test]
    fn host_selects_its_nodes_that_are_not_removed() {
        let mut fleet = create_fleet();
        let find_nodes = |fleet: &Fleet, target: &str| {
            join_names(&fleet.view.find_target_nodes(&target.parse().unwrap()))
        };
        assert_eq!(find_nodes(&fleet, "m0"), "node-0-0, node-0-1");
        assert_eq!(find_nodes(&fleet, "rack.m0"), "");
        fleet.edit_node("node-0-1").is_removed = true;
        assert_eq!(find_nodes(&fleet, "host.m0"), "node-0-0");
    }

    #[test]
    fn name_of_a_host_and_of_another_rack_is_ambiguous() {
        let mut fleet = create_fleet();
        let target = "m0".parse().unwrap();
        assert_eq!(fleet.view.explain_ambiguity(&target), None);
        fleet.edit_node("node-1-0").rack = target.clone();
        let message = fleet.view.explain_ambiguity(&target).unwrap();
        assert!(message.ends_with("use the target host.m0 or rack.m0"), "{message}");
    }

    #[test]
    fn earlier_request_counts_only_if_it_may_stop_another_etcd_member() {
        let fleet = create_fleet();
        for (target, earlier, expected) in [
            ("m1", "m2", ""),
            ("m1", "m0 rack-1", ""),
            ("m0", "m1 m2", ""),
            ("node-0-0", "node-0-1", ""),
            ("m3", "node-0-0 node-0-1", "node-0-0"),
            ("m0", "node-0-5 rack-1", "node-0-5, rack-1"),
            ("node-0-5", "m0", "m0"),
            ("rack-1", "m1 rack-2", "rack-2"),
        ] {
            let requests = earlier.split(' ').map(|name| name.parse().unwrap()).collect();
            let actual = fleet.view.select_etcd_requests(&target.parse().unwrap(), requests);
            assert_eq!(join_names(&actual), expected, "{target} after {earlier}");
        }
    }
}
