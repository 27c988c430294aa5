//! The etcd releases that can answer a linearizable read with old data.

/// The first release of each series that has the fix. It also has those for lost watch events.
const FIXED_RELEASES: [[u32; 3]; 3] = [[3, 4, 42], [3, 5, 28], [3, 6, 9]];

/// Returns the first fixed release of the series of `version`, if `version` precedes it.
pub fn find_fixed_release(version: &str) -> Option<String> {
    let mut numbers = version.split(['.', '-']).map(|number| number.parse::<u32>().ok());
    let release = [numbers.next()??, numbers.next()??, numbers.next()??];
    let fixed = FIXED_RELEASES.into_iter().find(|fixed| fixed[..2] == release[..2])?;
    (release < fixed).then(|| fixed.map(|number| number.to_string()).join("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_releases_before_the_fix_of_their_series_are_affected() {
        for (version, expected) in [
            ("3.4.23", Some("3.4.42")),
            ("3.4.42", None),
            ("3.5.9", Some("3.5.28")),
            ("3.5.30", None),
            ("3.6.0-rc.1", Some("3.6.9")),
            ("3.7.0", None),
            ("unknown", None),
        ] {
            assert_eq!(find_fixed_release(version).as_deref(), expected, "{version}");
        }
    }
}
