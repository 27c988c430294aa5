//! Recognizes files that are not raw disk images, and names the command that converts each.
//!
//! A raw image has no signature, so it is whatever matches no row of `FORMATS`. ISO 9660 and LUKS
//! have no row, because a guest reads exactly those bytes from its disk.

use std::{io, path::Path};

use anyhow::Result;
use mirrorvol_api::backup_stream::MAGIC;
use mirrorvol_core::id::Name;

use self::{
    Conversion::{BackupImport, Extract, QemuImg, Redirect, ReferencedFile, WithOutput},
    Signature::{Descriptor, Extension, Footer, Header, ZstdSkippableFrame},
};
use super::{
    image_file::InputImage,
    output::{STANDARD_STREAM, quote_path, quote_unused_path},
};

/// The length of the header and of the footer in which signatures are searched.
pub const PROBE_BYTES: u64 = 512;

enum Signature {
    /// These bytes at this offset.
    Header(usize, &'static [u8]),
    /// These bytes at this distance from the end of the file.
    Footer(usize, &'static [u8]),
    /// A text file with this string in its header.
    Descriptor(&'static str),
    /// For a format without a magic number.
    Extension(&'static str),
    /// `pzstd` starts its output with one.
    ZstdSkippableFrame,
}

enum Conversion {
    /// `qemu-img` with this driver. It needs the driver's name, since it does not probe footers.
    QemuImg(&'static str),
    /// A command that writes the content to standard output.
    Redirect(&'static str),
    /// The words of a command before its input path, and before its output path.
    WithOutput(&'static str, &'static str),
    /// The words of a command before the path of an archive, and before a new output directory.
    Extract(&'static str, &'static str),
    /// The file describes a machine, whose disks are other files.
    ReferencedFile,
    /// `backup import` reads the file.
    BackupImport,
}

pub struct ImageFormat(&'static str, &'static [Signature], Conversion);

/// The first matching row applies. Footers come first, because a DMG file starts with its first
/// compressed chunk, and a fixed VHD file with the disk's content.
const FORMATS: &[ImageFormat] = &[
    ImageFormat("a DMG image", &[Footer(512, b"koly\0\0\0\x04")], QemuImg("dmg")),
    ImageFormat(
        "a VHD image",
        &[Header(0, b"conectix"), Footer(512, b"conectix"), Footer(511, b"conectix")],
        QemuImg("vpc"),
    ),
    ImageFormat("a backup stream", &[Header(0, MAGIC)], BackupImport),
    ImageFormat("a VHDX image", &[Header(0, b"vhdxfile")], QemuImg("vhdx")),
    ImageFormat("a qcow image", &[Header(0, b"QFI\xfb\0\0\0\x01")], QemuImg("qcow")),
    ImageFormat("a qcow2 image", &[Header(0, b"QFI\xfb")], QemuImg("qcow2")),
    ImageFormat("a QED image", &[Header(0, b"QED\0")], QemuImg("qed")),
    ImageFormat("a VDI image", &[Header(64, b"\x7f\x10\xda\xbe")], QemuImg("vdi")),
    ImageFormat(
        "a VMDK image",
        &[
            Header(0, b"KDMV"),
            Header(0, b"COWD"),
            Header(0, b"\xbe\xba\xfe\xca\0\0\0\0"),
            Descriptor("# Disk DescriptorFile"),
            Descriptor("createType"),
        ],
        QemuImg("vmdk"),
    ),
    ImageFormat(
        "a Parallels image",
        &[Header(0, b"WithoutFreeSpace"), Header(0, b"WithouFreSpacExt")],
        QemuImg("parallels"),
    ),
    ImageFormat("a Bochs image", &[Header(0, b"Bochs Virtual HD Image")], QemuImg("bochs")),
    ImageFormat("a cloop image", &[Header(0, b"#!/bin/sh\n#V2.0 Format")], QemuImg("cloop")),
    ImageFormat(
        "an Android sparse image",
        &[Header(0, b"\x3a\xff\x26\xed")],
        WithOutput("simg2img", ""),
    ),
    ImageFormat(
        "a Partclone image",
        &[Header(0, b"partclone-image")],
        WithOutput("partclone.restore --restore_raw_file -C -s", "-o "),
    ),
    ImageFormat("a gzip file", &[Header(0, b"\x1f\x8b\x08")], Redirect("gzip -dc")),
    ImageFormat("a compress file", &[Header(0, b"\x1f\x9d\x90")], Redirect("gzip -dc")),
    ImageFormat("a bzip2 file", &[Header(4, b"1AY&SY")], Redirect("bzip2 -dc")),
    ImageFormat("an xz file", &[Header(0, b"\xfd7zXZ\0")], Redirect("xz -dc")),
    ImageFormat("an LZMA file", &[Header(0, b"\x5d\0\0")], Redirect("xz -dc")),
    ImageFormat(
        "a Zstandard file",
        &[Header(0, b"\x28\xb5\x2f\xfd"), ZstdSkippableFrame],
        Redirect("zstd -dc --long=31"),
    ),
    ImageFormat(
        "an LZ4 file",
        &[Header(0, b"\x04\x22\x4d\x18"), Header(0, b"\x02\x21\x4c\x18")],
        Redirect("lz4 -dc"),
    ),
    ImageFormat("an lzip file", &[Header(0, b"LZIP")], Redirect("lzip -dc")),
    ImageFormat("an lzop file", &[Header(0, b"\x89LZO\0")], Redirect("lzop -dc")),
    ImageFormat("a Brotli file", &[Extension("br")], Redirect("brotli -dc")),
    ImageFormat(
        "a tar or OVA archive",
        &[Header(257, b"ustar")],
        Extract("tar -xf", "--one-top-level="),
    ),
    ImageFormat(
        "a ZIP archive",
        &[Header(0, b"PK\x03\x04"), Header(0, b"PK\x07\x08")],
        Extract("unzip", "-d "),
    ),
    ImageFormat("a 7-Zip archive", &[Header(0, b"7z\xbc\xaf\x27\x1c")], Extract("7z x", "-o")),
    ImageFormat("a RAR archive", &[Header(0, b"Rar!\x1a\x07")], Extract("unar", "-o ")),
    ImageFormat("a Proxmox VMA archive", &[Header(0, b"VMA\0")], Extract("vma extract", "")),
    ImageFormat(
        "the description of a virtual machine",
        &[Descriptor("<?xml"), Descriptor("<domain"), Descriptor("config.version")],
        ReferencedFile,
    ),
];

impl ImageFormat {
    /// Returns `None` for a raw image.
    pub fn detect_format(image: &InputImage, path: &Path) -> io::Result<Option<&'static Self>> {
        let size_bytes = image.size_bytes;
        let header = image.read_range(0..PROBE_BYTES.min(size_bytes))?;
        let footer = image.read_range(size_bytes.saturating_sub(PROBE_BYTES)..size_bytes)?;
        Ok(Self::match_signatures(&header, &footer, path))
    }

    pub fn match_signatures(header: &[u8], footer: &[u8], path: &Path) -> Option<&'static Self> {
        let is_present = |signature: &Signature| match *signature {
            Header(offset, magic) => header.get(offset..).is_some_and(|it| it.starts_with(magic)),
            Footer(distance, magic) => (footer.len().checked_sub(distance))
                .is_some_and(|offset| footer[offset..].starts_with(magic)),
            Descriptor(text) => {
                // VMware pads a descriptor with zeros.
                let prefix = header.split(|&byte| byte == 0).next().unwrap_or_default();
                prefix.utf8_chunks().next().is_some_and(|chunk| chunk.valid().contains(text))
            }
            Extension(extension) => path.extension().is_some_and(|it| it == extension),
            ZstdSkippableFrame => matches!(header, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..]),
        };
        FORMATS.iter().find(|ImageFormat(_, signatures, _)| signatures.iter().any(is_present))
    }

    /// Returns the error message for the input of `backup import`, which has this format.
    pub fn describe_wrong_backup(&self, volume: &Name, path: &Path) -> Result<String> {
        let Self(description, _, conversion) = self;
        let source = match path.as_os_str() == STANDARD_STREAM {
            true => "... |".into(),
            false => format!("<{}", quote_path(&std::path::absolute(path)?)?),
        };
        let remedy = match conversion {
            Redirect(command) => format!(
                "Decompress it:\n  {source} {command} | mirrorvol backup import {volume} --input -"
            ),
            Extract(..) => "Extract it, and import the backup that it holds.".into(),
            _ => "`mirrorvol volume import` takes disk images.".to_owned(),
        };
        Ok(format!("the input is {description}, not a backup stream. {remedy}"))
    }

    /// Returns the error message for the file at `path`, which has this format.
    pub fn describe_conversion(&self, path: &Path) -> Result<String> {
        let Self(description, _, conversion) = self;
        // A program takes no absolute path for an option or for a protocol prefix.
        let absolute_path = std::path::absolute(path)?;
        let input = quote_path(&absolute_path)?;
        let output = quote_unused_path(&absolute_path, "raw")?;
        let convert = |command| format!("Convert it, and import the result:\n  {command}");
        let remedy = match conversion {
            QemuImg(driver) => {
                convert(format!("qemu-img convert -f {driver} -O raw {input} {output}"))
            }
            Redirect(command) => convert(format!("{command} <{input} >{output}")),
            WithOutput(command, option) => convert(format!("{command} {input} {option}{output}")),
            Extract(command, option) => format!(
                "Extract it, and import the disk image that it holds:\n  {command} {input} \
                 {option}{}",
                quote_unused_path(&absolute_path, "extracted")?
            ),
            BackupImport => "Import it with `mirrorvol backup import`.".to_owned(),
            ReferencedFile => "Import the disk image that it names.".to_owned(),
        };
        Ok(format!(
            "{path:?} is {description}, not a raw image. {remedy}\nIf it is a copy of a guest's \
             disk, whose content only looks like that, add --raw instead."
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster tests create the other formats with their own tools.
    #[test]
    fn headers_select_their_format() {
        let boot_sector = [b"\xeb\x63\x90<?xml".as_slice(), &[0; 502], b"\x55\xaa"].concat();
        let cases: [(&[u8], _, _); 9] = [
            (b"7z\xbc\xaf\x27\x1c\0\x04", "disk", Some("a 7-Zip archive")),
            (b"VMA\0\0\0\0\x01", "disk", Some("a Proxmox VMA archive")),
            (b"\x50\x2a\x4d\x18\x04\0\0\0", "disk", Some("a Zstandard file")),
            (b"\xef\xbb\xbf# Disk DescriptorFile\r\n", "disk", Some("a VMDK image")),
            (b"\xcf\xff\xff\x7f", "disk.br", Some("a Brotli file")),
            (b"LUKS\xba\xbe\0\x02", "disk", None),
            (&boot_sector, "disk-flat.vmdk", None),
            (&[0; 512], "disk.iso", None),
            (b"", "disk", None),
        ];
        for (header, name, expected) in cases {
            let format = ImageFormat::match_signatures(header, header, Path::new(name));
            assert_eq!(format.map(|format| format.0), expected, "{header:?}");
        }
    }
}
