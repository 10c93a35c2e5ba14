//! `huddle certs`: a private authority, and the certificates that it signs.
//!
//! There is one certificate for all members, and no revocation: to shut a holder out, make a new
//! folder and change over to it. The authority's key is thrown away, so it can't leak.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use huddle_net::{
    AUTHORITY_FILE, CERTIFICATE_FILE, GATEWAY_CERTIFICATE_FILE, GATEWAY_KEY_FILE, KEY_FILE,
    MEMBER_NAME,
};
use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};

const EXAMPLES: &str = "\
Examples:
  huddle certs --dir certs --host shop.example
  huddle up --servers 9 --dir shop --certs certs";

/// The options of `huddle certs`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Where to put them; nothing that is there is overwritten
    #[arg(long)]
    dir: PathBuf,
    /// A name or IP address by which Redis clients reach gateways, beside loopback
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
}

/// Makes the certificates.
pub fn run(Args { dir, mut hosts }: Args) -> anyhow::Result<()> {
    let mut parameters = named("Huddle authority", Vec::new())?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, new_key()?)?;
    let sign = |name, hosts, purposes: &[ExtendedKeyUsagePurpose]| {
        let (mut parameters, key) = (named(name, hosts)?, new_key()?);
        parameters.extended_key_usages = purposes.to_vec();
        parameters.use_authority_key_identifier_extension = true;
        anyhow::Ok((parameters.signed_by(&key, &authority)?.pem(), key.serialize_pem()))
    };
    let member = sign("Huddle member", vec![MEMBER_NAME.into()], &[ServerAuth, ClientAuth])?;
    hosts.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
    // It may not be used to call anybody, so it doesn't make its holder a member.
    let gateway = sign("Huddle gateway", hosts, &[ServerAuth])?;

    let files = [
        (AUTHORITY_FILE, 0o644, authority.pem()),
        (CERTIFICATE_FILE, 0o644, member.0),
        (KEY_FILE, 0o600, member.1),
        (GATEWAY_CERTIFICATE_FILE, 0o644, gateway.0),
        (GATEWAY_KEY_FILE, 0o600, gateway.1),
    ];
    for (name, ..) in &files {
        ensure!(!dir.join(name).exists(), "{} exists already", dir.join(name).display());
    }
    let write = || {
        DirBuilder::new().recursive(true).mode(0o755).create(&dir)?;
        files.iter().try_for_each(|(name, mode, text)| {
            let mut file =
                File::options().write(true).create_new(true).mode(*mode).open(dir.join(name))?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        })?;
        File::open(&dir)?.sync_all()?;
        // The folder may be new too. Those above it may be others', or read-only.
        for above in dir.canonicalize()?.ancestors().skip(1) {
            _ = File::open(above).and_then(|it| it.sync_all());
        }
        anyhow::Ok(())
    };
    write().with_context(|| format!("can't write to {}", dir.display()))?;
    println!(
        "Made certificates in {}:\n  \
         {AUTHORITY_FILE:<25}the authority: the only one of these for applications\n  \
         {CERTIFICATE_FILE}, {KEY_FILE:<13}for servers and gateways alone (--certs): it bypasses all users' rules\n  \
         {GATEWAY_CERTIFICATE_FILE}, {GATEWAY_KEY_FILE:<12}for gateways to show Redis clients",
        dir.display()
    );
    Ok(())
}

/// The library's default, P-384, makes each handshake many times more expensive: see
/// `journal/handshakes.md`.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn named(name: &str, hosts: Vec<String>) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts).context("a --host isn't a valid name")?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    Ok(parameters)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use huddle_crash::{Fate, Files, record, run_unrecorded};

    use super::*;

    #[test]
    fn certificates_in_a_new_folder_outlast_a_power_cut() {
        let make =
            |root: &std::path::Path| run(Args { dir: root.join("new/certs"), hosts: vec![] });
        let made = record(&Files::default(), make, |_, _| Fate::Perform);
        made.result.unwrap().unwrap();
        let key = run_unrecorded(&made.files.only_synced(), |root| {
            std::fs::read_to_string(root.join("new/certs").join(KEY_FILE))
        });
        assert!(key.unwrap().is_ok_and(|text| text.contains("PRIVATE KEY")), "the key is gone");
    }
}
