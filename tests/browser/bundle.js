import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { fileURLToPath } from "node:url";

const getPath = (relativePath) => fileURLToPath(new URL(relativePath, import.meta.url));

/** Returns a script of this directory with its imports, for `page.evaluate`. */
export function bundleScript(fileName, env = process.env) {
  return execFileSync("esbuild", [getPath(fileName), "--bundle", "--log-level=error"], {
    env,
    encoding: "utf8",
  });
}

const NPM_ENV = { ...process.env, PATH: getPath("../../node_modules/.bin") + delimiter + process.env.PATH };

/** Packs the package in `web/NAME`, and installs it in `directory` as an application would. */
export function installPackage(name, directory) {
  const runNpm = (...npmArguments) =>
    execFileSync("npm", [...npmArguments, "--offline", "--silent"], {
      cwd: directory,
      env: NPM_ENV,
      encoding: "utf8",
    });
  // A copy, because concurrent tests would share the package's output directory.
  for (const path of ["web", "docs/integrate"])
    cpSync(getPath(`../../${path}`), join(directory, path), { recursive: true });
  runNpm("install", "--prefix=.", "--no-audit", runNpm("pack", `./web/${name}`).trim());
}

/** Like `bundleScript`, for a script that imports "ronde-client". */
export function bundleApplication(fileName) {
  const directory = mkdtempSync(join(tmpdir(), "ronde-sdk-"));
  try {
    installPackage("sdk", directory);
    return bundleScript(fileName, { ...NPM_ENV, NODE_PATH: join(directory, "node_modules") });
  } finally {
    rmSync(directory, { recursive: true });
  }
}
