import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default typescript.config({
  files: ["src/**/*.{js,ts}"],
  extends: [js.configs.recommended, typescript.configs.recommendedTypeChecked],
  languageOptions: { globals: { ...globals.browser, ...globals.node }, parserOptions: { projectService: true } },
  rules: {
    // The rule does not see JSDoc casts, so it would flag each use of JSON.parse.
    "@typescript-eslint/no-unsafe-assignment": "off",
    "no-restricted-properties": ["error", { property: "innerHTML" }, { property: "insertAdjacentHTML" }],
  },
});
